package dev.keymine.storage.csv;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.storage.TestTables;
import dev.keymine.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Files that have one plausible reading. */
class NeedlessRefusalTest {
  @TempDir Path directory;

  @Test
  @ExpectedFailure(bug = "K46", message = "line 1 could be a title or the header")
  void skipsATitleOfTwoCellsAboveAClearHeader() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("table.csv"),
            """
            R17,,,Payments,
            ,,,,
            ,,,,
            Printed on Monday,,,,
            supplier,city,day,amount,invoice
            Acme,Oslo,2026-03-01,17.5,1001
            Bolt,Moss,2026-03-02,4.25,1002
            Crane,Oslo,2026-03-04,90.0,1003
            """);

    assertThat(TestTables.listNames(TestTables.inferSchema(file)))
        .containsExactly("supplier", "city", "day", "amount", "invoice");
  }
}
