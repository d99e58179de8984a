package io.kestrel.codegen;

import com.sun.source.tree.BinaryTree;
import com.sun.source.tree.BlockTree;
import com.sun.source.tree.ExpressionTree;
import com.sun.source.tree.IdentifierTree;
import com.sun.source.tree.IfTree;
import com.sun.source.tree.InstanceOfTree;
import com.sun.source.tree.NewClassTree;
import com.sun.source.tree.ParenthesizedTree;
import com.sun.source.tree.ReturnTree;
import com.sun.source.tree.StatementTree;
import com.sun.source.tree.ThrowTree;
import com.sun.source.tree.Tree;
import com.sun.source.tree.UnaryTree;
import com.sun.source.util.TreePath;
import com.sun.source.util.TreePathScanner;
import com.sun.source.util.Trees;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import javax.lang.model.element.Modifier;
import javax.lang.model.element.TypeElement;
import javax.lang.model.type.TypeMirror;
import javax.lang.model.util.Types;
import javax.tools.Diagnostic;
import org.jspecify.annotations.Nullable;

/**
 * Refuses {@code new NoOtherCase(x)} unless the {@code if}s before it have dealt with every member of x's sealed type. A test counts
 * only if it alone decides its branch, and that branch cannot go on to the {@code new}.
 */
final class MissingCases extends TreePathScanner<@Nullable Void, @Nullable Void> {
    private static final String MARKER = "io.kestrel.protocol.NoOtherCase";

    private final Trees trees;
    private final Types types;

    MissingCases(Trees trees, Types types) {
        this.trees = trees;
        this.types = types;
    }

    @Override
    public @Nullable Void visitNewClass(NewClassTree creation, @Nullable Void unused) {
        if (trees.getElement(pathTo(creation.getIdentifier())) instanceof TypeElement made
                && made.getQualifiedName().contentEquals(MARKER)) {
            creation.getArguments().forEach(this::check);
        }
        return super.visitNewClass(creation, null);
    }

    private void check(ExpressionTree subject) {
        List<TypeMirror> handled = failedConditions().stream()
                .flatMap(condition -> typesTested(condition, subject))
                .toList();
        List<String> missing = missing(trees.getTypeMirror(pathTo(subject)), handled)
                .distinct()
                .toList();
        if (!missing.isEmpty()) {
            trees.printMessage(
                    Diagnostic.Kind.ERROR,
                    "no case for " + String.join(", ", missing),
                    subject,
                    getCurrentPath().getCompilationUnit());
        }
    }

    /** The conditions that were false if the current place is reached. */
    private List<ExpressionTree> failedConditions() {
        List<ExpressionTree> conditions = new ArrayList<>();
        Tree inner = getCurrentPath().getLeaf();
        for (Tree outer : getCurrentPath()) {
            if (outer instanceof IfTree choice && inner.equals(choice.getElseStatement())) {
                conditions.add(choice.getCondition());
            } else if (outer instanceof IfTree choice
                    && inner.equals(choice.getThenStatement())
                    && ((ParenthesizedTree) choice.getCondition()).getExpression() instanceof UnaryTree not
                    && not.getKind() == Tree.Kind.LOGICAL_COMPLEMENT) {
                conditions.add(not.getExpression());
            } else if (outer instanceof BlockTree block) {
                for (StatementTree earlier :
                        block.getStatements().subList(0, block.getStatements().indexOf(inner))) {
                    while (earlier instanceof IfTree choice && leaves(choice.getThenStatement())) {
                        conditions.add(choice.getCondition());
                        earlier = choice.getElseStatement();
                    }
                }
            }
            inner = outer;
        }
        return conditions;
    }

    private static boolean leaves(StatementTree statement) {
        return statement instanceof BlockTree block
                ? block.getStatements().stream().anyMatch(MissingCases::leaves)
                : statement instanceof ReturnTree || statement instanceof ThrowTree;
    }

    private Stream<TypeMirror> typesTested(ExpressionTree condition, ExpressionTree subject) {
        if (condition instanceof ParenthesizedTree brackets) {
            return typesTested(brackets.getExpression(), subject);
        }
        if (condition instanceof BinaryTree either && either.getKind() == Tree.Kind.CONDITIONAL_OR) {
            return Stream.concat(
                    typesTested(either.getLeftOperand(), subject), typesTested(either.getRightOperand(), subject));
        }
        return condition instanceof InstanceOfTree test
                        && test.getExpression() instanceof IdentifierTree tested
                        && subject instanceof IdentifierTree variable
                        && tested.getName().equals(variable.getName())
                ? Stream.of(trees.getTypeMirror(pathTo(test.getType())))
                : Stream.empty();
    }

    private Stream<String> missing(TypeMirror type, List<TypeMirror> handled) {
        if (handled.stream().anyMatch(each -> types.isSubtype(types.erasure(type), types.erasure(each)))) {
            return Stream.empty();
        }
        return types.asElement(type) instanceof TypeElement family
                        && family.getModifiers().containsAll(List.of(Modifier.SEALED, Modifier.ABSTRACT))
                ? family.getPermittedSubclasses().stream().flatMap(member -> missing(member, handled))
                : Stream.of(type.toString());
    }

    private TreePath pathTo(Tree tree) {
        return new TreePath(getCurrentPath(), tree);
    }
}
