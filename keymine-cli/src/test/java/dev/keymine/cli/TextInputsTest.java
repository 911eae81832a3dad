package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Text files as programs export them give the clean table's result, or a refusal. */
class TextInputsTest {
  private static final Path INPUT_DIRECTORY = Path.of("src/test/resources/text-inputs");

  @TempDir Path directory;

  static Stream<Arguments> listCases() throws IOException {
    return Files.readAllLines(INPUT_DIRECTORY.resolve("cases.tsv")).stream()
        .skip(1)
        .map(line -> Arguments.of((Object[]) Arrays.copyOf((line + "\t\t").split("\t", -1), 4)));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listCases")
  void givesCleanResultOrNamesTheOptionThatDoes(
      String name, String expectedRefusal, String options, String expectedResult) {
    Path file = INPUT_DIRECTORY.resolve(name);
    assertThat(expectedRefusal + expectedResult).isNotEmpty();
    if (!expectedRefusal.isEmpty()) {
      CommandResult refusal = runProfile(file, "");
      refusal.assertFailure(2, expectedRefusal);
      assertThat(refusal.error()).contains(options.replaceFirst(" --.*", ""));
    }
    if (!expectedResult.isEmpty()) {
      assertThat(runProfile(file, options).assertSuccess())
          .isEqualTo(expectedResult.replace(';', '\n') + "\n");
    }
  }

  @Test
  void nullMarkerIsNullOrTextOnlyByOption() {
    Path file = INPUT_DIRECTORY.resolve("pg-copy-null.tsv");
    runProfile(file, "").assertFailure(2, "line 3: a field is \\N");
    assertThat(exportColumns(file, "--null-value", "")).contains("\"email\",3,3,0\n");
    assertThat(exportColumns(file, "--null-value", "\\N")).contains("\"email\",3,2,1\n");
    assertThat(exportColumns(file, "--quote=none", "--escape=backslash"))
        .contains("\"email\",3,2,1\n");
  }

  @Test
  void refusesShardsInDifferentCharacterSets() throws IOException {
    Files.writeString(directory.resolve("0.csv"), "city,n\nKöln,1\n", StandardCharsets.ISO_8859_1);
    Path second = directory.resolve("1.csv");
    Files.writeString(second, "city,n\nKöln,2\n", StandardCharsets.ISO_8859_1);
    String expected = "FD ->0\nUCC 1\n";
    assertThat(runProfile(directory, "").assertSuccess()).isEqualTo(expected);

    Files.writeString(second, "\uFEFFcity,n\nKöln,2\n");
    runProfile(directory, "").assertFailure(2, "0.csv has text that is not UTF-8");
    assertThat(runProfile(directory, "--encoding latin1").assertSuccess()).isEqualTo(expected);
  }

  @Test
  void classifiesEachShardByMostOfItsText() throws IOException {
    Path first = directory.resolve("0.csv");
    Files.writeString(directory.resolve("1.csv"), "id,city,note\n4,Köln,c\n");
    Files.copy(INPUT_DIRECTORY.resolve("windows-1252-accidental-utf8.csv"), first);
    runProfile(directory, "").assertFailure(2, "0.csv has text that is not UTF-8");
  }

  private static String exportColumns(Path file, String firstArgument, String secondArgument) {
    return CommandResult.runCommand(
            Map.of(), "profile", file, "--format", "columns", firstArgument, secondArgument)
        .assertSuccess();
  }

  private static CommandResult runProfile(Path file, String options) {
    return CommandResult.runCommand(
        Map.of(),
        Stream.concat(
                Stream.of("profile", file, "--format", "canonical"),
                Stream.of(options.split(" ")).filter(option -> !option.isEmpty()))
            .toArray());
  }
}
