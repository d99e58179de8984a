# S16: a node run with `-ea` lacked the flag against a compiler crash

Suspected by a model that read the code of 0.3.0. The crash was not staged on a node.

**Cause.** Java 17's optimising compiler can crash where it inlines [the checked mode](checked-state.md)'s checks. The tests and `simulate` had the flag that prevents it, and nodes did not.

**Fix.** Every node has it. Without `-ea` those methods are never called, so it costs nothing.

**Test.** `StartTest.aNodeDoesNotInlineTheChecksThatCrashTheCompilerOfJava17` checks the flag, and that the methods still have that name.
