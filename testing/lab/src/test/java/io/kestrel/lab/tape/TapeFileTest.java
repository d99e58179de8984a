package io.kestrel.lab.tape;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.lab.csv.TableWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class TapeFileTest {
    private static final String HEADER = "at_us,account,request,action,instrument,side,tif,price,quantity,target\n";
    private static final String CLEAN = HEADER + """
            0,1,1,new,1,buy,gtc,9223372036854775807,5,
            7,1,2,reduce,1,,,,2,1
            7,2,1,replace,3,sell,post,10,4,9
            8,1,3,cancel,1,,,,,1
            9,2,2,cancel_all,3,,,,,
            """;

    @TempDir
    Path folder;

    static Stream<String> savedByPeople() {
        return Stream.of(
                CLEAN,
                "\uFEFF" + CLEAN.replace("\n", "\r\n"),
                CLEAN.replace(',', ';'),
                CLEAN.replace(',', '\t'),
                CLEAN.replace(",", " , "),
                CLEAN.toUpperCase(Locale.ROOT).strip(),
                "Monday's tape\n\n" + CLEAN.replace("\n8,", "\n,,,,,,,,,\n# later\n8,") + "\n\n",
                CLEAN.replaceAll("([^,\n]+)", "\"$1\""),
                CLEAN.replaceAll("(?m)^(?=.)", "note,"),
                CLEAN.replace(",10,4,", ",10.00,4.0,"),
                CLEAN.replaceAll("(?m),+$", ""));
    }

    @ParameterizedTest
    @MethodSource("savedByPeople")
    void readsTheSameAsACleanFile(String text) throws IOException {
        assertThat(csv(TapeFile.read(Files.writeString(folder.resolve("tape.csv"), text))))
                .isEqualTo(CLEAN);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            5,1,2,buy,1,buy,gtc,1,1,                   | line 3, column 4 (action): 'buy' is not one of new, cancel
            5,1,2,new,1,buy,gtc,1.5,1,                 | line 3, column 8 (price): '1.5' is not a whole number
            5,1,2,new,1,buy,gtc,1.000,1,               | line 3, column 8 (price): '1.000' is not a whole number
            5,1,2,new,1,buy,gtc,-1,1,                  | line 3, column 8 (price): '-1' is not
            5,1,2,new,1,buy,gtc,9223372036854775808,1, | line 3, column 8 (price)
            5,1,2,new,1,buy,gtc,1,0,                   | line 3, column 9 (quantity): a new request needs a number from 1
            5,1,2,new,1,,gtc,1,1,                      | line 3, column 6 (side): a new request needs one of buy, sell
            5,1,2,cancel,1,,,,,                        | line 3, column 10 (target)
            5,0,1,cancel_all,1,,,,,                    | line 3, column 2 (account)
            5,1,3,cancel_all,1,,,,,                    | line 3, column 3 (request): account 1 has reached request 2, not 3
            4,1,2,cancel_all,1,,,,,                    | line 3, column 1 (at_us): 4 comes after 5
            '#N/A,1,2,cancel_all,1,,,,,'               | line 3, column 1 (at_us): '#N/A' is not
            5,1,2                                      | line 3: the row has 3 cells
            5,1,2,new,1,buy,gtc,1,500,5,               | line 3: the row has 11 cells
            """)
    void namesTheLineAndColumnOfAFault(String row, String message) throws IOException {
        Path file = Files.writeString(folder.resolve("tape.csv"), HEADER + "5,1,1,new,1,buy,gtc,1,1,\n" + row + "\n");

        assertThatThrownBy(() -> TapeFile.read(file))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(message);
    }

    @Test
    void readsGzipAndRefusesOneThatIsCutShort() throws IOException {
        Tape tape = Generator.generate(new Workload(Workload.Mix.STEADY, 20_000, 2, 0, 5, 50, false, 1));
        Path file = folder.resolve("tape.csv.gz");
        try (TableWriter out = TableWriter.create(file, TapeFile.COLUMNS)) {
            TapeFile.write(tape, out);
        }
        assertThat(csv(TapeFile.read(file))).isEqualTo(csv(tape));

        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 1_000));
        assertThatThrownBy(() -> TapeFile.read(file))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("cut short");
    }

    static String csv(Tape tape) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (TableWriter out = new TableWriter(bytes, TapeFile.COLUMNS)) {
            TapeFile.write(tape, out);
        }
        return bytes.toString(StandardCharsets.US_ASCII);
    }
}
