package io.kestrel.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import quickfix.DataDictionary;
import quickfix.Message;
import quickfix.field.converter.UtcTimestampConverter;

class UsualOrdersTest {
    private static final String HEADER = "34=7 49=FIRM 56=KESTREL 52=20270108-14:30:00.123 ";
    private static final List<String> SAMPLES = List.of(
            "35=D " + HEADER + "11=a 55=I1 54=1 40=2 44=1.5 38=10 59=1 60=20270108-14:30:00",
            "35=D " + HEADER
                    + "50=desk 1=x 11=a 15=BTC 18=6 21=1 55=I1 54=2 40=2 44=1 38=1 60=20270108-14:30:00.123456 8017=2",
            "35=F " + HEADER + "41=a 11=b 55=I1 54=1 60=20270108-14:30:00",
            "35=G " + HEADER + "41=a 11=b 55=I1 54=1 40=2 44=2 38=5 60=20270108-14:30:00");
    private static final List<String> VALUES = List.of(
            "",
            "0",
            "1",
            "2",
            "6",
            "A",
            "Y",
            "z",
            "é",
            "12",
            "-1",
            "+1",
            "1.5",
            ".",
            "1.",
            ".5",
            "1.2.3",
            "1e3",
            "a=b",
            "99999999999",
            "20270108-14:30:01",
            "20270108-14:30:01.12",
            "20270231-14:30:00",
            "20270108-24:00:00",
            "20270108-14:30:01.123456789");

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void plainOrdersCancelsAndReplacesAreUsual() {
        assertThat(SAMPLES).allMatch(sample -> UsualOrders.read(framed(List.of(sample.split(" ", -1)))) != null);
    }

    @Test
    void theLibraryAcceptsWhateverIsUsualAndReadsTheSameFields() throws Exception {
        DataDictionary dictionary = new DataDictionary("FIX44.xml");
        dictionary.setCheckUserDefinedFields(false);
        int usual = 0;
        for (int round = 0; round < 300_000; round++) {
            String text = damaged();
            UsualOrders.Order order = Parser.hasChecksum(text) ? UsualOrders.read(text) : null;
            if (order == null) {
                continue;
            }
            usual++;
            Message message = new Message(text, dictionary, true);
            dictionary.validate(message);
            Inbound expected = Inbound.of(message);
            for (String field : text.split("\u0001", 0)) {
                int tag = Integer.parseInt(field.substring(0, field.indexOf('=')));
                if (tag > 10 || tag < 8) {
                    assertThat(order.fields().getString(tag)).isEqualTo(expected.getString(tag));
                }
            }
            assertThat(order.sequence()).isIn(-1, expected.getInt(34));
            assertThat(order.sentMs())
                    .isEqualTo(UtcTimestampConverter.convertToLocalDateTime(expected.getString(52))
                            .toInstant(ZoneOffset.UTC)
                            .toEpochMilli());
        }
        assertThat(usual).isBetween(10_000, 100_000);
    }

    private String damaged() {
        List<String> fields = new ArrayList<>(List.of(any(SAMPLES).split(" ", -1)));
        int place = random.nextInt(fields.size());
        switch (random.nextInt(10)) {
            case 0 -> fields.remove(place);
            case 1 -> fields.add(place, any(fields));
            case 2 -> Collections.swap(fields, place, random.nextInt(fields.size()));
            case 3 -> fields.set(place, fields.get(place).split("=", 2)[0] + "=" + any(VALUES));
            case 4 -> {
                StringBuilder text = new StringBuilder(framed(fields));
                text.setCharAt(random.nextInt(text.length()), "\u0001=0x".charAt(random.nextInt(4)));
                return text.toString();
            }
            case 5 -> fields.add(place + 1, any(VALUES));
            default -> fields.add(place + 1, random.nextInt(1_010) + "=" + any(VALUES));
        }
        return framed(fields);
    }

    private String any(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static String framed(List<String> fields) {
        String body = String.join("\u0001", fields) + "\u0001";
        String text = "8=FIX.4.4\u00019=" + body.length() + "\u0001" + body;
        return text + "10=" + Integer.toString(1_000 + text.chars().sum() % 256).substring(1) + "\u0001";
    }
}
