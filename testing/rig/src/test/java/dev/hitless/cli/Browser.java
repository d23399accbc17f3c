package dev.hitless.cli;

import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hitless.lab.JsonFiles;
import dev.hitless.lab.process.Pid;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.WebSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** One tab of Chromium that stays open, driven through its DevTools protocol. */
final class Browser implements AutoCloseable, WebSocket.Listener {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final HttpClient http = HttpClient.newHttpClient();
  private final Map<Integer, CompletableFuture<JsonNode>> answers = new ConcurrentHashMap<>();
  private final AtomicInteger lastId = new AtomicInteger();
  private final StringBuilder message = new StringBuilder();
  private final Process process;
  private final WebSocket socket;

  Browser(Path profile) throws IOException, InterruptedException {
    process =
        Chromium.command(profile, "--remote-debugging-port=0", "about:blank")
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    Path portFile = profile.resolve("DevToolsActivePort");
    await()
        .atMost(PATIENCE)
        .ignoreExceptions()
        .until(() -> Files.readAllLines(portFile).size() > 1);
    var newTab =
        HttpRequest.newBuilder(
                URI.create(
                    "http://127.0.0.1:" + Files.readAllLines(portFile).getFirst() + "/json/new"))
            .PUT(HttpRequest.BodyPublishers.noBody());
    JsonNode tab =
        JsonFiles.MAPPER.readTree(http.send(newTab.build(), BodyHandlers.ofString()).body());
    socket =
        http.newWebSocketBuilder()
            .buildAsync(URI.create(tab.get("webSocketDebuggerUrl").asText()), this)
            .join();
  }

  void open(String address) {
    call("Page.navigate", Map.of("url", address));
  }

  String evaluate(String script) {
    return call("Runtime.evaluate", Map.of("expression", script)).at("/result/value").asText();
  }

  /** What a reader sees in the element with that id. */
  String text(String id) {
    return evaluate("document.getElementById('%s')?.innerText".formatted(id));
  }

  /** Leaves it in target/. */
  void screenshot(String name) throws IOException {
    String png = call("Page.captureScreenshot", Map.of()).get("data").asText();
    Files.write(Path.of("target", name + ".png"), Base64.getDecoder().decode(png));
  }

  private JsonNode call(String method, Map<String, String> parameters) {
    int id = lastId.incrementAndGet();
    var answer = new CompletableFuture<JsonNode>();
    answers.put(id, answer);
    var request = Map.of("id", id, "method", method, "params", parameters);
    socket.sendText(JsonFiles.MAPPER.valueToTree(request).toString(), true).join();
    return answer.orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS).join().path("result");
  }

  @Override
  public CompletionStage<?> onText(WebSocket from, CharSequence part, boolean isLast) {
    message.append(part);
    if (isLast) {
      try {
        JsonNode answer = JsonFiles.MAPPER.readTree(message.toString());
        if (answers.remove(answer.path("id").asInt())
            instanceof CompletableFuture<JsonNode> asked) {
          asked.complete(answer);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      message.setLength(0);
    }
    from.request(1);
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void close() {
    var children = process.descendants().toList();
    process.destroyForcibly().onExit().join();
    children.forEach(ProcessHandle::destroyForcibly);
    children.forEach(child -> await().atMost(PATIENCE).until(() -> !Pid.of(child.pid()).isAlive()));
    http.shutdownNow();
  }
}
