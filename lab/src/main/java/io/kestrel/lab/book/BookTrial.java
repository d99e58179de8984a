package io.kestrel.lab.book;

import io.kestrel.lab.tape.Tape;
import io.kestrel.protocol.Request;

/** The requests that fill the books, and those that are then timed. */
public record BookTrial(Script setup, Script timed) {
    public static BookTrial of(Tape tape, int untimedRows) {
        if (untimedRows < 0 || untimedRows >= tape.rows()) {
            throw new IllegalArgumentException(
                    "cannot preload " + untimedRows + " of the tape's " + tape.rows() + " rows and have some to time");
        }
        BookTrial trial = new BookTrial(new Script(), new Script());
        Request request = new Request();
        for (int row = 0; row < tape.rows(); row++) {
            (row < untimedRows ? trial.setup : trial.timed).add(tape.get(row, request));
        }
        return trial;
    }
}
