package dev.keymine.testsupport;

import java.lang.reflect.Method;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Implements {@link ExpectedFailure}. */
final class ExpectedFailureExtension implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> call,
      ExtensionContext context)
      throws Throwable {
    requireFailure(invocation, call.getExecutable());
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> call,
      ExtensionContext context)
      throws Throwable {
    requireFailure(invocation, call.getExecutable());
  }

  static void requireFailure(Invocation<Void> invocation, Method test) throws Throwable {
    ExpectedFailure expected = Objects.requireNonNull(test.getAnnotation(ExpectedFailure.class));
    try {
      invocation.proceed();
    } catch (Throwable failure) {
      if (Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
          .anyMatch(cause -> cause.toString().contains(expected.message()))) {
        throw new TestAbortedException("Expected failure: known issue " + expected.bug(), failure);
      }
      throw failure;
    }
    throw new AssertionError(
        "%s passes: remove @ExpectedFailure and the known issue %s"
            .formatted(test.getName(), expected.bug()));
  }
}
