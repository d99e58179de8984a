package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.security.auth.module.UnixSystem;
import io.kestrel.operations.Await;
import java.io.IOException;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Headless Chromium, driven through chromedriver's WebDriver protocol. */
final class Browser implements AutoCloseable {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final List<String> FLAGS = List.of(
            "--headless",
            "--window-size=1280,900",
            "--disable-gpu",
            "--disable-quic",
            "--disable-dev-shm-usage",
            "--no-first-run",
            "--disable-background-networking",
            "--disable-component-update",
            "--disable-sync");

    private final Process driver;
    private String url;

    Browser(int port) throws IOException {
        Path chromium = Programs.find("chromium");
        driver = new ProcessBuilder(Programs.find("chromedriver").toString(), "--port=" + port, "--silent").start();
        url = "http://127.0.0.1:" + port;
        try {
            assertThat(Await.until(TestCluster.PATIENCE, this::isListening))
                    .as("chromedriver listens")
                    .isTrue();
            List<String> flags = new ArrayList<>(FLAGS);
            if (new UnixSystem().getUid() == 0) {
                flags.add("--no-sandbox");
            }
            var wanted = Map.of(
                    "goog:chromeOptions", Map.of("binary", chromium.toString(), "args", flags),
                    "goog:loggingPrefs", Map.of("browser", "WARNING"));
            JsonNode session = post("/session", Map.of("capabilities", Map.of("alwaysMatch", wanted)));
            url += "/session/" + session.get("sessionId").asText();
        } catch (IOException | RuntimeException | AssertionError e) {
            driver.destroy();
            throw e;
        }
    }

    void open(String page) throws IOException {
        post("/url", Map.of("url", page));
    }

    /** The value of a JavaScript expression in the page. */
    JsonNode evaluate(String expression) throws IOException {
        return post("/execute/sync", Map.of("script", "return " + expression, "args", List.of()));
    }

    /** Waits until the text of some element that the selector picks has a match of the pattern. */
    void await(String selector, String pattern) throws IOException {
        String shown =
                "[...document.querySelectorAll(" + JSON.writeValueAsString(selector) + ")].some(node => new RegExp("
                        + JSON.writeValueAsString(pattern) + ").test(node.innerText ?? node.textContent))";
        if (!Await.until(TestCluster.PATIENCE, () -> evaluate(shown).asBoolean())) {
            throw new AssertionError(selector + " never showed " + pattern + "; the page has\n"
                    + evaluate("document.body.innerText").asText());
        }
    }

    /** Script errors, failed loads and breaches of the page's policy since the last call. */
    List<String> complaints() throws IOException {
        return post("/se/log", Map.of("type", "browser")).findValuesAsText("message");
    }

    @Override
    public void close() throws IOException {
        try {
            answer(connect("DELETE", ""));
        } finally {
            driver.destroy();
        }
    }

    private boolean isListening() throws IOException {
        try {
            return answer(connect("GET", "/status")).get("ready").asBoolean();
        } catch (ConnectException starting) {
            return false;
        }
    }

    private JsonNode post(String path, Object body) throws IOException {
        HttpURLConnection request = connect("POST", path);
        request.setDoOutput(true);
        JSON.writeValue(request.getOutputStream(), body);
        return answer(request);
    }

    private HttpURLConnection connect(String method, String path) throws IOException {
        var request = (HttpURLConnection) URI.create(url + path).toURL().openConnection();
        request.setRequestMethod(method);
        return request;
    }

    private static JsonNode answer(HttpURLConnection request) throws IOException {
        if (request.getResponseCode() != 200) {
            throw new AssertionError(JSON.readTree(request.getErrorStream()).toString());
        }
        return JSON.readTree(request.getInputStream()).get("value");
    }
}
