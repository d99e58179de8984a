package io.kestrel.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.BookChange;
import io.kestrel.protocol.Bust;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.RequestContent;
import io.kestrel.protocol.Trade;
import io.kestrel.protocol.Writer;
import io.kestrel.protocol.machine.FlatRequest;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The generated codecs beside the handwritten ones in 0.4.0's own jar, and beside 0.7.0's. Fields that those lack stay zero. */
class PreviousBytesTest {
    private static final int TRIES = 50_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final ClassLoader today = getClass().getClassLoader();
    private final URLClassLoader old;

    PreviousBytesTest() throws IOException {
        old = load("0.4.0");
    }

    private static URLClassLoader load(String release) throws IOException {
        return new URLClassLoader(
                new URL[] {new PreviousRelease(release).jar().toUri().toURL()}, ClassLoader.getPlatformClassLoader());
    }

    @AfterEach
    void close() throws IOException {
        old.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"Request", "Result", "Report", "Trade", "BookChange"})
    void bothWriteTheSameBytesAndReadTheSameFields(String type) throws Exception {
        Object theirs = make(old, "protocol." + type);
        Object ours = make(today, "protocol." + type);
        for (int i = 0; i < TRIES; i++) {
            fill(theirs, ours);
            if (theirs.toString().startsWith("amended ")) {
                // No amend's report has a sequence, and 0.4.0 would write one that it did not read.
                for (Object report : List.of(theirs, ours)) {
                    report.getClass().getField("sequence").set(report, 0L);
                }
            }
            byte[] bytes = write(theirs);

            assertThat(write(ours)).as("try %d", i).isEqualTo(bytes);
            assertThat(read(ours, bytes)).isEqualTo(read(theirs, bytes));
            assertThat(fields(ours, theirs)).isEqualTo(fields(theirs, theirs));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"Request", "Result", "Report", "Trade", "BookChange"})
    void whatTheLastReleaseWroteHasTheSameFieldsAndIsWrittenAlike(String type) throws Exception {
        try (URLClassLoader last = load("0.7.0")) {
            int sound = 0;
            for (int i = 0; i < TRIES / 10; i++) {
                Object theirs = make(last, "protocol." + type);
                Object ours = make(today, "protocol." + type);
                fill(theirs, ours);
                byte[] bytes = write(theirs);
                // Not all random values make a message.
                if (read(theirs, bytes).equals("left 0")) {
                    assertThat(read(ours, bytes)).as("try %d", i).isEqualTo("left 0");
                    sound++;
                    assertThat(fields(ours, theirs)).isEqualTo(fields(theirs, theirs));
                    assertThat(write(ours)).isEqualTo(write(theirs));
                }
            }
            assertThat(sound).isGreaterThan(TRIES / 20);
        }
    }

    @Test
    void bothJudgeAnyBytesOfATraderAlikeAndGiveThemTheSameHash() throws Exception {
        Object theirs = make(old, "protocol.Request");
        Object incoming = make(old, "oms.Incoming");
        Method set = old.loadClass("io.kestrel.protocol.FlatRequest").getMethod("set", theirs.getClass());
        Method hash = old.loadClass("io.kestrel.oms.ResendWindows").getDeclaredMethod("hash", incoming.getClass());
        hash.setAccessible(true);
        Request ours = new Request();
        Request resent = new Request();
        FlatRequest flat = new FlatRequest();
        long[] words = new long[RequestContent.WORDS];
        int sound = 0;
        for (int i = 0; i < TRIES; i++) {
            byte[] noise = new byte[random.nextInt(24)];
            random.nextBytes(noise);
            String verdict = read(theirs, noise);
            if (noise.length > 0 && (noise[0] & 7) == Request.PREFIX) {
                // Only now is it read. The machines refuse it until their fifth rules.
                assertThat(verdict).contains("MalformedException");
                continue;
            }
            assertThat(read(ours, noise)).as("try %d", i).isEqualTo(verdict);
            if (verdict.startsWith("left")) {
                sound++;
                assertThat(fields(ours, theirs)).isEqualTo(fields(theirs, theirs));
                set.invoke(incoming, theirs);
                RequestContent.pack(ours, words, 0);
                RequestContent.unpack(resent, words, 0);
                flat.set(resent);
                assertThat(flat.contentHash()).isEqualTo(hash.invoke(null, incoming));
                flat.set(new Request().read(new Reader().wrap(new UnsafeBuffer(noise))));
                flat.copyTo(resent);
                assertThat(write(resent)).isEqualTo(write(theirs));
            }
        }
        assertThat(sound).isBetween(TRIES / 10, TRIES * 9 / 10);
    }

    @Test
    void toTheOldReleaseABustIsAMissOfNoRequestAndTheRemovalOfNoLotsAndATransfer() throws Exception {
        Report report = new Report();
        report.kind = Report.Kind.BUSTED;
        report.number = 8;
        report.order = 7;
        report.timeMs = 6;
        report.quantity = 5;
        BookChange change = new BookChange();
        change.kind = BookChange.Kind.BUSTED;
        change.bustedLots = 5;
        var reversal = new Change.Reversal(Bust.of(new Trade(), 1, 1), true, Change.Part.FEE);
        var moved = new Change(6, 0, 1, new Change.Transferred("bust 1-1-1", 0, 1, 2, 3, -5, List.of(reversal)));
        Object theirReport = make(old, "protocol.Report");
        Object theirChange = make(old, "protocol.BookChange");
        Object codec = old.loadClass(Change.class.getName()).getField("CODEC").get(null);

        read(theirReport, write(report));
        read(theirChange, write(change));
        Object theirMove = codec.getClass()
                .getMethod("decode", old.loadClass("org.agrona.DirectBuffer"))
                .invoke(
                        codec,
                        buffer(old, Writer.copyOf(Change.CODEC.encode(moved, 5)).byteArray()));

        assertThat(theirReport.toString()).startsWith("missed account=0 number=8 request=0");
        assertThat(fields(theirChange, theirChange)).contains("kind=REMOVED", "lots=0");
        assertThat(theirMove.toString()).contains("account=2, asset=3, units=-5");
    }

    @Test
    void theOldReleasePassesOverAnAnswersOrderAndClientOrderId() throws Exception {
        Report report = new Report();
        report.request = 7;
        report.timeMs = 6;
        Object theirs = make(old, "protocol.Report");
        read(theirs, write(report));
        String bare = theirs.toString();
        report.enteredBuy = true;
        report.enteredInstrument = 5;
        report.roomForClientOrderId(3);

        assertThat(read(theirs, write(report))).isEqualTo("left 7");
        assertThat(theirs).hasToString(bare);
    }

    private static Object buffer(ClassLoader release, byte[] bytes) throws ReflectiveOperationException {
        return release.loadClass(UnsafeBuffer.class.getName())
                .getConstructor(byte[].class)
                .newInstance((Object) bytes);
    }

    /** Gives both the same random values, also in the fields that the kind does not use. */
    private void fill(Object theirs, Object ours) throws ReflectiveOperationException {
        for (Field field : fieldsOf(theirs)) {
            Field own = ours.getClass().getField(field.getName());
            Class<?> type = field.getType();
            long number = random.nextInt(4) == 0 ? 0 : random.nextLong() >>> random.nextInt(64);
            if (type.isEnum()) {
                int code = random.nextInt(type.getEnumConstants().length);
                field.set(theirs, type.getEnumConstants()[code]);
                own.set(ours, own.getType().getEnumConstants()[code]);
            } else if (type.isPrimitive()) {
                Object value = type == boolean.class
                        ? (Object) random.nextBoolean()
                        : type == int.class ? (Object) (int) (number & Integer.MAX_VALUE) : (Object) number;
                field.set(theirs, value);
                own.set(ours, value);
            } else if (field.get(theirs) != null) {
                fill(field.get(theirs), own.get(ours));
            }
        }
    }

    private static String fields(Object message, Object model) throws ReflectiveOperationException {
        var values = new TreeMap<String, Object>();
        for (Field field : fieldsOf(model)) {
            Object value = message.getClass().getField(field.getName()).get(message);
            values.put(
                    field.getName(), Modifier.isFinal(field.getModifiers()) ? fields(value, field.get(model)) : value);
        }
        return values.toString();
    }

    private static List<Field> fieldsOf(Object message) {
        return Stream.of(message.getClass().getFields())
                .filter(field -> !Modifier.isStatic(field.getModifiers()))
                .sorted(Comparator.comparing(Field::getName))
                .toList();
    }

    private static byte[] write(Object message) throws ReflectiveOperationException {
        Object out = make(message.getClass().getClassLoader(), "protocol.Writer");
        message.getClass().getMethod("write", out.getClass()).invoke(message, out);
        return Arrays.copyOf((byte[]) call(call(out, "view"), "byteArray"), (int) call(out, "length"));
    }

    /** How many bytes are left, or why they are malformed. */
    private static String read(Object message, byte[] bytes) throws ReflectiveOperationException {
        ClassLoader release = message.getClass().getClassLoader();
        Object in = make(release, "protocol.Reader");
        Object buffer = buffer(release, bytes);
        in.getClass()
                .getMethod("wrap", release.loadClass("org.agrona.DirectBuffer"))
                .invoke(in, buffer);
        try {
            message.getClass().getMethod("read", in.getClass()).invoke(message, in);
            return "left " + call(in, "remaining");
        } catch (InvocationTargetException e) {
            return requireNonNull(e.getCause()).toString();
        }
    }

    private static Object call(Object target, String method) throws ReflectiveOperationException {
        return target.getClass().getMethod(method).invoke(target);
    }

    private static Object make(ClassLoader release, String type) throws ReflectiveOperationException {
        var constructor = release.loadClass("io.kestrel." + type).getDeclaredConstructor();
        constructor.setAccessible(true);
        return constructor.newInstance();
    }
}
