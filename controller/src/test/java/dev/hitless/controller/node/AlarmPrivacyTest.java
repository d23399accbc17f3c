package dev.hitless.controller.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AlarmPrivacyTest {
  @Test
  void anAlarmAboutATenantIsShownOnlyToThoseWhoMayReadIt(@TempDir Path folder) throws Exception {
    try (var cluster = new TestCluster(folder, "c1")) {
      Rest admin = cluster.api(0);
      String rule =
          "{'switch': 'leaf-1', 'priority': 1, 'match': {'ipDst': '10.77.7.7'}, 'action': {'output': 49}}";
      // The drain must come within the window, and a busy machine may need a second try.
      await()
          .atMost(TestCluster.PATIENCE.multipliedBy(2))
          .until(
              () -> {
                admin.send("POST", "/v1/fabric/edits", "{'undrainSwitches': ['leaf-2']}").ok();
                admin.commit("bank", "{'put': {'rules': [" + rule + "]}}").ok();
                admin.commit("bank", "{'replace': true, 'confirmWithinMs': 2000}").ok();
                admin.send("POST", "/v1/fabric/edits", "{'drainSwitches': ['leaf-2']}").ok();
                await()
                    .atMost(TestCluster.PATIENCE)
                    .until(
                        () ->
                            showsTheRule(admin, "/v1/cluster")
                                || showsTheRule(admin, "/v1/tenants/bank"));
                return showsTheRule(admin, "/v1/cluster");
              });

      assertThat(
              showsTheRule(admin.as(cluster.issueToken("own", "OPERATOR", "bank")), "/v1/cluster"))
          .isTrue();
      assertThat(
              showsTheRule(
                  admin.as(cluster.issueToken("other", "OPERATOR", "shop")), "/v1/cluster"))
          .isFalse();
    }
  }

  private static boolean showsTheRule(Rest reader, String path) {
    return reader.get(path).ok().toString().contains("10.77.7.7");
  }
}
