package dev.hitless.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hitless.client.HitlessClient;
import dev.hitless.client.Outcome;
import dev.hitless.lab.layout.LabFile;
import dev.hitless.wire.api.CommitRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The page in a browser that stays open, while things happen to a real cluster. */
class LiveWebPageIT {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String PATIENTLY = " --timeout 2m";

  @TempDir private Path scratch;

  @Test
  void thePageTellsTheTruthAboutAHealthyATroubledAndADeadCluster() throws Exception {
    try (var lab = new ExampleLab(scratch);
        var browser = new Browser(scratch.resolve("browser"))) {
      LabFile file = lab.file();
      String page = file.controllers().getFirst().url() + "/";
      lab.run("apply -f " + ExampleLab.EXAMPLES.resolve("shop.yaml") + PATIENTLY).succeeded();

      browser.open(page + "#tenant=shop&token=" + file.token());
      aHealthyClusterHasNoBanner(browser);
      theFileIsShownAfterAVersionThatHadNone(lab, browser);
      theLastSelectionIsShown(browser);
      aTenantShowsItsStateAndThatItHasMoreVersions(lab, browser);
      anOperatorSeesItsOwnTenants(lab, browser, page);
      browser.open(page + "#token=" + file.token());
      troubleIsNamed(lab, browser);
      whatADeadControllerSaidIsMarkedAsOld(lab, browser);
    }
  }

  private static void aHealthyClusterHasNoBanner(Browser browser) throws IOException {
    awaitText(browser, "links", "None of ");
    awaitText(browser, "tenant-state", "Version 1 is in force.");
    awaitText(browser, "policy", "web-1:");
    awaitText(browser, "diff", "shop, from version 0 to 1");
    awaitText(browser, "latest", "shop");
    awaitText(browser, "in-flight", "Nothing is under way.");
    browser.screenshot("web-page-healthy");

    assertThat(browser.text("trouble")).isEmpty();
    assertThat(
            browser.evaluate(
                "performance.getEntriesByType('resource').filter((each) => each.responseStatus >= 400).map((each) => each.name).join()"))
        .isEmpty();
  }

  private static void theFileIsShownAfterAVersionThatHadNone(ExampleLab lab, Browser browser) {
    try (HitlessClient client = lab.file().client()) {
      var empty = CommitRequest.newBuilder().setTenant("shop").setTimeoutMs(120_000);
      assertThat(client.commit(empty.build()).join()).isInstanceOf(Outcome.Committed.class);
    }

    awaitText(browser, "tenant-state", "Version 2 is in force.");
    assertThat(browser.text("policy")).contains("web-1:");
  }

  private static void theLastSelectionIsShown(Browser browser) {
    browser.evaluate("location.hash = 'switch=leaf-1'");
    awaitText(browser, "switch", "leaf-1: ");
    browser.evaluate("location.hash = 'switch=nowhere'");
    await()
        .atMost(PATIENCE)
        .untilAsserted(
            () -> assertThat(browser.text("switch")).contains("nowhere").doesNotContain("leaf-1"));
    assertThat(browser.text("trouble")).isEmpty();
  }

  private static void aTenantShowsItsStateAndThatItHasMoreVersions(
      ExampleLab lab, Browser browser) {
    try (HitlessClient client = lab.file().client()) {
      for (int version = 1; version <= 104; version++) {
        var request = CommitRequest.newBuilder().setTenant("busy").setRequestId("r-" + version);
        if (version == 104) {
          request.setConfirmWithinMs(600_000);
        }
        assertThat(client.commit(request.setTimeoutMs(60_000).build()).join())
            .isInstanceOf(Outcome.Committed.class);
      }
    }
    browser.evaluate("location.hash = 'tenant=busy'");

    awaitText(browser, "history", "hitless history busy");
    awaitText(browser, "tenant-state", "It will be rolled back at");
  }

  private static void anOperatorSeesItsOwnTenants(ExampleLab lab, Browser browser, String page) {
    String shop = lab.run("token create ana --role operator --tenant shop").succeeded().strip();
    browser.open(page + "#token=" + shop);
    await()
        .atMost(PATIENCE)
        .untilAsserted(
            () -> assertThat(browser.text("latest")).contains("shop").doesNotContain("busy"));

    browser.evaluate("location.hash = 'tenant=shop'");
    awaitText(browser, "tenant-state", "is in force");
    lab.run("token revoke ana").succeeded();
    awaitText(browser, "trouble", "token");
    assertThat(browser.text("history") + browser.text("tenant-state")).isEmpty();

    String none = lab.run("token create bob --role operator --tenant bank").succeeded().strip();
    browser.open(page + "#switch=leaf-1&token=" + none);
    awaitText(browser, "switch", "tenants that this token may not read");
    assertThat(browser.text("switch")).doesNotContain("empty");

    browser.open(page + "#tenant=shop&token=" + lab.file().token());
    awaitText(browser, "tenant-state", "is in force");
    browser.open(page + "#tenant=shop&token=" + none);
    awaitText(browser, "policy", "bob");
    assertThat(browser.text("history") + browser.text("tenant-state")).isEmpty();
  }

  private static void troubleIsNamed(ExampleLab lab, Browser browser) throws IOException {
    lab.run("cluster handover c3").succeeded();
    awaitText(browser, "controllers", "unfit: ");

    lab.signalAgent("STOP", "leaf-1");
    // Other switches' packets meet this change at leaf-1, so the commit needs it.
    Path edited =
        lab.write("shop.yaml", ExampleLab.example("shop.yaml").replace(":01:01", ":01:11"));
    var apply =
        CompletableFuture.supplyAsync(
            () -> lab.run("apply -f " + edited + " --request-id waiting --timeout 2m"));
    awaitText(browser, "in-flight", "waiting");
    awaitText(browser, "in-flight", "leaf-1");
    browser.screenshot("web-page-troubled");
    lab.signalAgent("CONT", "leaf-1");
    apply.join().succeeded();
  }

  private static void whatADeadControllerSaidIsMarkedAsOld(ExampleLab lab, Browser browser)
      throws IOException {
    lab.kill(lab.file().controllers().getFirst().name());

    awaitText(browser, "trouble", "Open this page at another controller");
    awaitText(browser, "controllers", "unknown");
    String unmarked =
        "document.querySelectorAll('section:not(#tenant-section):not(.stale)').length";
    await().atMost(PATIENCE).until(() -> browser.evaluate(unmarked).equals("0"));
    assertThat(browser.text("controllers")).doesNotContain("ready");
    String banner = browser.text("trouble");
    await()
        .during(Duration.ofSeconds(3))
        .atMost(PATIENCE)
        .until(() -> browser.text("trouble").equals(banner));
    browser.screenshot("web-page-stale");
  }

  private static void awaitText(Browser browser, String id, String text) {
    await().atMost(PATIENCE).untilAsserted(() -> assertThat(browser.text(id)).contains(text));
  }
}
