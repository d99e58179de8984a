package io.kestrel.ledger;

/** A ledger to be killed. It prints each cursor that it commits to the bus. */
final class PosterMain {
    private PosterMain() {}

    public static void main(String[] arguments) {
        var bus = new GeneratedBus(Long.MAX_VALUE, 5_000_000, System.out::println);
        var poster = new Poster(Database.at(arguments[0]), bus, PostingContract.CLUSTER, 1);
        ProcessHandle test = ProcessHandle.current().parent().orElseThrow();
        while (test.isAlive()) {
            poster.step();
        }
    }
}
