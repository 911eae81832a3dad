package dev.keymine.kernel.region;

import java.lang.reflect.Proxy;
import java.util.concurrent.ThreadLocalRandom;

/** The kernels that the contract tests run. */
enum KernelImplementation {
  SCALAR,
  VECTOR,

  /** Chooses one of the others for each call, so that packed and aligned groups meet in a round. */
  ALTERNATING;

  SearchKernel createKernel() {
    return switch (this) {
      case SCALAR -> new ScalarKernel();
      case VECTOR -> KernelSelector.loadVectorKernel();
      case ALTERNATING -> alternateKernels(SCALAR.createKernel(), VECTOR.createKernel());
    };
  }

  private static SearchKernel alternateKernels(SearchKernel first, SearchKernel second) {
    return (SearchKernel)
        Proxy.newProxyInstance(
            SearchKernel.class.getClassLoader(),
            new Class<?>[] {SearchKernel.class},
            (_, method, arguments) ->
                method.invoke(
                    ThreadLocalRandom.current().nextBoolean() ? first : second, arguments));
  }
}
