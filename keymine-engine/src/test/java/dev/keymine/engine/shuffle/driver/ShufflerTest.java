package dev.keymine.engine.shuffle.driver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.engine.search.state.StateFixture;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShufflerTest {
  /** The threads of the background pass must not read the state that the main pass changes. */
  @Test
  void savesNoProgressForAnUrgentShuffler(@TempDir Path directory) {
    StateFixture.runOnState(
        directory,
        /* columnCount= */ 2,
        (session, _) -> {
          AtomicInteger saveCount = new AtomicInteger();
          Shuffler shuffler = new Shuffler(session, saveCount::incrementAndGet);

          shuffler.saveProgress();
          shuffler.createUrgentShuffler().saveProgress();

          assertThat(saveCount).hasValue(1);
        });
  }
}
