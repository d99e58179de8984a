package io.kestrel.fix;

/** A drop copy has the same session layer. */
class DropCopyCasesTest extends SessionCasesTest {
    DropCopyCasesTest() {
        firm.keeper.dropCopy = true;
    }
}
