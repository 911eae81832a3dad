package dev.keymine.engine.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SplitAssignerTest {
  private final SplitAssigner assigner = new SplitAssigner();

  @Test
  void keepsFirstCandidatesAtEqualLoads() {
    assigner.addSplit(10, List.of("w1", "w0"));
    assigner.addSplit(10, List.of("w0", "w1"));

    assertThat(assigner.assignSplits(List.of())).containsExactly("w1", "w0");
  }

  @Test
  void movesSplitsAlongChainOfReplicas() {
    assigner.addSplit(10, List.of("w0", "w1"));
    assigner.addSplit(10, List.of("w0"));
    assigner.addSplit(10, List.of("w0"));
    assigner.addSplit(10, List.of("w1", "w2"));

    assertThat(assigner.assignSplits(List.of())).containsExactly("w1", "w0", "w0", "w2");
  }

  @Test
  void assignsLargestSharedSplitFirst() {
    assigner.addSplit(5, List.of("w0"));
    assigner.addSplit(4, List.of());
    assigner.addSplit(9, List.of());

    assertThat(assigner.assignSplits(List.of("w0", "w1"))).containsExactly("w0", "w0", "w1");
  }

  @Test
  void spreadsEmptyFiles() {
    assigner.addFile(0, List.of());
    assigner.addFile(0, List.of());

    assertThat(assigner.assignSplits(List.of("w0", "w1"))).containsExactly("w0", "w1");
  }
}
