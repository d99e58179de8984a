package io.kestrel.kafka;

/** One real broker, which ends when the process that started it does. */
final class BrokerMain {
    private static final String CLUSTER_ID = "S2VzdHJlbExvY2FsVGVzdA";

    private BrokerMain() {}

    public static void main(String[] arguments) throws Exception {
        String settings = arguments[0];
        ProcessHandle.current().parent().ifPresent(parent -> {
            var unused = parent.onExit().thenRun(() -> Runtime.getRuntime().halt(0));
        });
        String[] format = {"format", "--ignore-formatted", "-t", CLUSTER_ID, "-c", settings};
        if (kafka.tools.StorageTool.execute(format, System.out) != 0) {
            throw new IllegalStateException("cannot format the broker's folder");
        }
        kafka.Kafka.main(new String[] {settings});
    }
}
