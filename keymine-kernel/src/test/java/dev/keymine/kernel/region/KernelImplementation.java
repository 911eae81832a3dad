package dev.keymine.kernel.region;

/** The kernels that the contract tests run. The JDK emulates vectors that the processor lacks. */
enum KernelImplementation {
  SCALAR,
  VECTOR_512;

  SearchKernel createKernel() {
    return switch (this) {
      case SCALAR -> new ScalarKernel();
      case VECTOR_512 -> KernelSelector.loadVectorKernel();
    };
  }
}
