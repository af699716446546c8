package io.yardmaster.acceptance.issues;

import io.yardmaster.testing.ProgramResult;
import java.io.File;
import java.util.List;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Starts Chromium. Needs the packages chromium and chromium-driver. */
public final class HeadlessBrowser {
  private HeadlessBrowser() {}

  public static ChromeDriver startBrowser() {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(findExecutable("chromium"))
            .addArguments(
                "--headless",
                "--window-size=1280,2000",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    return new ChromeDriver(
        new ChromeDriverService.Builder()
            .usingDriverExecutable(findExecutable("chromedriver"))
            .build(),
        options);
  }

  private static File findExecutable(String name) {
    return new File(ProgramResult.runProgram("", List.of("which", name)).requireSuccess().strip());
  }
}
