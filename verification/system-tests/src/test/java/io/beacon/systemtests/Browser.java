package io.beacon.systemtests;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Headless Chromium from PATH. Without it, the constructor skips the test. Screenshots go to target/screenshots. */
final class Browser implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    final ChromeDriver driver;

    Browser() {
        File browser = findExecutable("chromium");
        File chromeDriver = findExecutable("chromedriver");
        Prerequisites.requireProgram(
                browser != null && chromeDriver != null, "chromium and chromedriver must be on PATH");
        ChromeOptions options = new ChromeOptions()
                .setBinary(browser)
                .addArguments(
                        "--headless",
                        "--window-size=1440,1040",
                        "--disable-gpu",
                        "--disable-quic",
                        "--disable-dev-shm-usage",
                        "--no-first-run",
                        "--no-proxy-server",
                        "--disable-background-networking",
                        "--disable-component-update",
                        "--disable-sync",
                        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox"); // Chromium refuses to start as root otherwise.
        }
        driver = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(chromeDriver)
                        .build(),
                options);
    }

    String getText(String selector) {
        return (String) driver.executeScript("return document.querySelector(arguments[0])?.innerText ?? ''", selector);
    }

    int countElements(String selector) {
        return driver.findElements(By.cssSelector(selector)).size();
    }

    void waitForText(String selector, String expectedText) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (!getText(selector).contains(expectedText)) {
            if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
                throw new AssertionError("selector=" + selector + ", expectedText=" + expectedText + ", errors="
                        + takeErrors() + ", pageText=" + getText("body"));
            }
            Thread.sleep(50);
        }
    }

    void clickElement(String selector) {
        driver.findElement(By.cssSelector(selector)).click();
    }

    void typeText(String selector, String text) {
        driver.findElement(By.cssSelector(selector)).clear();
        driver.findElement(By.cssSelector(selector)).sendKeys(text);
    }

    /** Returns the script errors, failed requests and policy violations since the last call. */
    List<String> takeErrors() {
        return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
                .map(LogEntry::getMessage)
                .toList();
    }

    boolean isOnFirstScreen(String selector) {
        return (Boolean) driver.executeScript(
                "return document.querySelector(arguments[0]).getBoundingClientRect().bottom + scrollY < innerHeight",
                selector);
    }

    boolean hasHorizontalOverflow() {
        return (Boolean)
                driver.executeScript("return document.body.scrollWidth > document.documentElement.clientWidth");
    }

    void saveScreenshot(String name) throws IOException {
        Path directory = Files.createDirectories(Path.of("target", "screenshots"));
        Files.write(directory.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
    }

    @Override
    public void close() {
        driver.quit();
    }

    private static File findExecutable(String name) {
        return Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
                .map(directory -> new File(directory, name))
                .filter(File::canExecute)
                .findFirst()
                .orElse(null);
    }
}
