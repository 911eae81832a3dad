package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.cli.process.ExitStatus;
import dev.keymine.testsupport.Prerequisites;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Non-ASCII arguments of the launcher, under the locale settings of containers and ssh. */
class LocaleTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"LANG=xx_XX.UTF-8", "LC_CTYPE=UTF-8", "LANG=C.UTF-8 LC_TIME=xx_XX.UTF-8"})
  void decodesArgumentsAsUtf8IfALocaleIsNotInstalled(String variables) throws Exception {
    Process process =
        startScript(
            "printf 'größe,b\\n1,2\\n3,2\\n' > ü.csv; trap 'rm ü.csv' EXIT; "
                + variables
                + " \"$1/bin/keymine\" explain ü.csv --lhs größe");
    assertThat(readOutput(process)).contains("Holds", "(größe)");
    assertThat(process.waitFor()).isZero();
  }

  @Test
  void refusesAnArgumentThatIsNotValidInTheLocalesEncoding() throws Exception {
    Process process =
        startScript(
            "printf 'id,city\\n1,Tromsø\\n1,Tromsø\\n' > t.csv; LANG=C.UTF-8 \"$1/bin/keymine\""
                + " violations t.csv --lhs id --rule-where $'city <> \\'Troms\\xf8\\''");
    assertThat(readOutput(process)).contains("is not valid UTF-8");
    assertThat(process.waitFor()).isEqualTo(ExitStatus.BAD_USAGE);
  }

  /** Nodes recognize a full or failed disk by the system's message. */
  @ParameterizedTest
  @ValueSource(strings = {"LANG=de_DE.UTF-8", "LC_ALL=de_DE.UTF-8 LANGUAGE=de"})
  void getsTheSystemsMessagesInEnglish(String variables) throws Exception {
    Prerequisites.requireProgram(
        startScript("localedef -i de_DE -f UTF-8 ./de_DE.UTF-8").waitFor() == 0,
        "needs localedef and the sources of locales");
    Process process =
        startScript(
            "printf 'größe\\n1\\n2\\n' > t.csv; LOCPATH=$PWD "
                + variables
                + " \"$1/bin/keymine\" profile t.csv --columns größe --output /dev/full");
    assertThat(readOutput(process)).contains("No space left on device");
  }

  private Process startScript(String text) throws IOException {
    Path script = Files.writeString(directory.resolve("script.sh"), text);
    ProcessBuilder builder =
        new ProcessBuilder("bash", script.toString(), System.getProperty("keymine.root"));
    builder.environment().keySet().removeIf(name -> name.matches("LANG|LC_.*"));
    return builder.directory(directory.toFile()).redirectErrorStream(true).start();
  }

  private static String readOutput(Process process) throws IOException {
    return new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }
}
