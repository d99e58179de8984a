package io.kestrel.codegen;

import com.sun.source.util.JavacTask;
import com.sun.source.util.Plugin;
import com.sun.source.util.TaskEvent;
import com.sun.source.util.TaskListener;
import com.sun.source.util.TreePath;
import com.sun.source.util.Trees;

/** Has the compiler run {@link MissingCases} and {@link MissingFields} on each class. It changes no code. */
public final class CompletenessPlugin implements Plugin {
    @Override
    public String getName() {
        return "KestrelCompleteness";
    }

    @Override
    public boolean autoStart() {
        return true;
    }

    @Override
    public void init(JavacTask task, String... arguments) {
        task.addTaskListener(new TaskListener() {
            @Override
            public void finished(TaskEvent event) {
                if (event.getKind() == TaskEvent.Kind.ANALYZE) {
                    Trees trees = Trees.instance(task);
                    TreePath type = trees.getPath(event.getTypeElement());
                    // A package-info has no class.
                    if (type != null) {
                        new MissingCases(trees, task.getTypes()).scan(type, null);
                        new MissingFields(trees).scan(type, null);
                    }
                }
            }
        });
    }
}
