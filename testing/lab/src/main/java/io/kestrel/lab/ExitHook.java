package io.kestrel.lab;

/** Cleans up once: when closed, or when the process is told to end first, as by Ctrl-C. */
public final class ExitHook implements AutoCloseable {
    private final Runnable cleanUp;
    private final Thread thread = new Thread(this::run, "clean-up");
    private boolean done;

    public ExitHook(Runnable cleanUp) {
        this.cleanUp = cleanUp;
        Runtime.getRuntime().addShutdownHook(thread);
    }

    @Override
    public void close() {
        run();
        try {
            Runtime.getRuntime().removeShutdownHook(thread);
        } catch (IllegalStateException alreadyEnding) {
            // The hook finds nothing left to do.
        }
    }

    private synchronized void run() {
        if (!done) {
            done = true;
            cleanUp.run();
        }
    }
}
