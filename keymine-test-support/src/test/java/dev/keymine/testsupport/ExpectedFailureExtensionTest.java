package dev.keymine.testsupport;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.InvocationInterceptor.Invocation;
import org.opentest4j.TestAbortedException;

class ExpectedFailureExtensionTest {
  @ExpectedFailure(bug = "B1", message = "false key")
  void showBug() {}

  private void runTest(Invocation<Void> body) throws Throwable {
    ExpectedFailureExtension.requireFailure(body, getClass().getDeclaredMethod("showBug"));
  }

  @Test
  void abortsIfTheTestFailsForTheBugsReason() {
    assertThatThrownBy(() ->
            runTest(() -> {
              throw new IllegalStateException(new AssertionError("a false key"));
            }))
        .isInstanceOf(TestAbortedException.class)
        .hasMessageContaining("B1");
  }

  @Test
  void failsIfTheTestFailsForAnotherReason() {
    AssertionError failure = new AssertionError("the setup failed");
    assertThatThrownBy(() ->
            runTest(() -> {
              throw failure;
            }))
        .isSameAs(failure);
  }

  @Test
  void failsIfTheTestPasses() {
    assertThatThrownBy(() -> runTest(() -> null))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("remove @ExpectedFailure");
  }
}
