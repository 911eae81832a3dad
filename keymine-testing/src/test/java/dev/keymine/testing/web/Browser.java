package dev.keymine.testing.web;

import dev.keymine.testsupport.Prerequisites;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.logging.Level;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WebDriver;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;
import org.openqa.selenium.support.ui.ExpectedConditions;
import org.openqa.selenium.support.ui.WebDriverWait;

/** Headless Chromium, with actions that wait for their element. */
final class Browser implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Path SCREENSHOT_DIRECTORY = Path.of("target/screenshots");

  private final ChromeDriver driver;

  /** Starts a browser, or skips the test if Chromium or its driver is not on {@code PATH}. */
  Browser(Path downloadDirectory) {
    ChromeOptions options = new ChromeOptions();
    options.setBinary(findProgram("chromium"));
    options.addArguments(
        "--headless",
        "--window-size=1280,1200",
        "--disable-gpu",
        "--disable-quic",
        "--no-first-run",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync",
        "--disable-dev-shm-usage");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    // The CA of a test cluster is in no trust store.
    options.setAcceptInsecureCerts(true);
    options.setExperimentalOption(
        "prefs", Map.of("download.default_directory", downloadDirectory.toString()));
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(findProgram("chromedriver"))
                .build(),
            options);
  }

  void openUrl(String url) {
    driver.get(url);
  }

  String getUrl() {
    return Objects.requireNonNull(driver.getCurrentUrl());
  }

  /** Emulates a screen, which may be narrower than the smallest window. */
  void setViewportWidth(int width) {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", 1200, "deviceScaleFactor", 1, "mobile", false));
  }

  int getRightEdge(String cssSelector) {
    return waitUntil(
        cssSelector,
        page -> {
          WebElement element = page.findElement(By.cssSelector(cssSelector));
          return element.getRect().getX() + element.getRect().getWidth();
        });
  }

  void navigateBack() {
    driver.navigate().back();
  }

  void reloadPage() {
    driver.navigate().refresh();
  }

  /** Clicks the enabled link or button whose text is {@code label}. */
  void clickLabel(String label) {
    click(
        By.xpath(
            "//*[self::a[@href] or self::button[not(@disabled)]][normalize-space() = '"
                + label
                + "']"));
  }

  void click(By locator) {
    waitUntil(
        locator.toString(),
        page -> {
          page.findElement(locator).click();
          return true;
        });
  }

  void typeText(String fieldName, String text) {
    findField(fieldName).sendKeys(text);
  }

  /** Sends {@code keys} to the element that has the focus. */
  void pressKeys(CharSequence... keys) {
    new Actions(driver).sendKeys(keys).perform();
  }

  /** Returns the name of the focused field, or the text of another focused element. */
  String getFocusedLabel() {
    return runScript(
        "const {name, tagName, textContent} = document.activeElement;"
            + " return tagName === 'BODY' ? '' : name || textContent");
  }

  void selectValue(String fieldName, String value) {
    waitUntil(
            value,
            page ->
                page.findElements(By.cssSelector("select[name=" + fieldName + "] option")).stream()
                    .filter(option -> value.equals(option.getDomAttribute("value")))
                    .findFirst()
                    .orElse(null))
        .click();
  }

  void replaceText(String fieldName, String text) {
    findField(fieldName).clear();
    typeText(fieldName, text);
  }

  String getFieldValue(String fieldName) {
    return String.valueOf(findField(fieldName).getDomProperty("value"));
  }

  private WebElement findField(String fieldName) {
    return waitUntil(fieldName, page -> page.findElement(By.name(fieldName)));
  }

  /** Runs the body of a function in the page, and returns its result as text. */
  String runScript(String script) {
    return String.valueOf(driver.executeScript(script));
  }

  /** Until the next reload, replaces the first match of {@code regex} in each API response. */
  void replaceInResponses(String regex, String replacement) {
    driver.executeScript(
        """
        const [regex, replacement] = arguments;
        const {get} = Object.getOwnPropertyDescriptor(XMLHttpRequest.prototype, 'responseText');
        Object.defineProperty(XMLHttpRequest.prototype, 'responseText', {
          get() { return get.call(this).replace(new RegExp(regex), replacement); },
        });
        """,
        regex,
        replacement);
  }

  void runInNewTab(String url, Runnable actions) {
    String previousTab = driver.getWindowHandle();
    driver.switchTo().newWindow(WindowType.TAB).get(url);
    try {
      actions.run();
    } finally {
      driver.close();
      driver.switchTo().window(previousTab);
    }
  }

  /** A {@code bytesPerSecond} of -1 removes the limit. */
  void limitUploadRate(int bytesPerSecond) {
    emulateNetwork(/* isOffline= */ false, bytesPerSecond);
  }

  void setOffline(boolean isOffline) {
    emulateNetwork(isOffline, -1);
  }

  /** In each page that {@code actions} open, {@code performance.now()} does not advance. */
  void runWithFrozenClock(Runnable actions) {
    Map<String, Object> script =
        driver.executeCdpCommand(
            "Page.addScriptToEvaluateOnNewDocument", Map.of("source", "performance.now = () => 0"));
    try {
      actions.run();
    } finally {
      driver.executeCdpCommand("Page.removeScriptToEvaluateOnNewDocument", script);
    }
  }

  private void emulateNetwork(boolean isOffline, int bytesPerSecond) {
    driver.executeCdpCommand("Network.enable", Map.of());
    driver.executeCdpCommand(
        "Network.emulateNetworkConditions",
        Map.of(
            "offline",
            isOffline,
            "latency",
            0,
            "downloadThroughput",
            -1,
            "uploadThroughput",
            bytesPerSecond));
  }

  void acceptDialog() {
    waitUntil("a dialog", ExpectedConditions.alertIsPresent()).accept();
  }

  /** Returns the page's visible text once it contains {@code expected}. */
  String waitForText(String expected) {
    return waitUntil(
        expected,
        _ -> {
          String text = getText();
          return text.contains(expected) ? text : null;
        });
  }

  /** Returns the text of the page's error message once it is visible. */
  String waitForAlert() {
    return waitUntil(
        "an error",
        page -> {
          String text = page.findElement(By.id("alert")).getText();
          return text.isEmpty() ? null : text;
        });
  }

  List<String> listTexts(String cssSelector) {
    return waitUntil(
        cssSelector,
        page ->
            page.findElements(By.cssSelector(cssSelector)).stream()
                .map(WebElement::getText)
                .toList());
  }

  <T> T waitUntil(String description, Function<WebDriver, T> condition) {
    return new WebDriverWait(driver, TIMEOUT, Duration.ofMillis(50))
        .ignoring(StaleElementReferenceException.class)
        .withMessage(
            () -> description + "\nThe page shows:\n" + getText() + "\n" + takeConsoleErrors())
        .until(condition);
  }

  /** Returns the script errors, failed requests and policy violations since the last call. */
  List<String> takeConsoleErrors() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .filter(entry -> entry.getLevel().equals(Level.SEVERE))
        .map(LogEntry::getMessage)
        .toList();
  }

  Path saveScreenshot(String name) throws IOException {
    return Files.write(
        Files.createDirectories(SCREENSHOT_DIRECTORY).resolve(name + ".png"),
        driver.getScreenshotAs(OutputType.BYTES));
  }

  @Override
  public void close() {
    driver.quit();
  }

  private String getText() {
    return driver.findElement(By.tagName("body")).getText();
  }

  private static File findProgram(String name) {
    Optional<Path> program =
        Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
            .map(directory -> Path.of(directory, name))
            .filter(Files::isExecutable)
            .findFirst();
    Prerequisites.requireProgram(
        program.isPresent(), name + " is not installed (apt-get install chromium chromium-driver)");
    return program.orElseThrow().toFile();
  }
}
