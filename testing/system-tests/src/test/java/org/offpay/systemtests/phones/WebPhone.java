package org.offpay.systemtests.phones;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.offpay.systemtests.support.TestBrowser;

/** The web wallet's modules without its screens, in the Node process of {@code phone-driver.js}. */
record WebPhone(Process driver, String name) implements ScriptedPhone {
  private static final Path DRIVER_FILE =
      Path.of("../../phone/web-wallet/src/test/js/phone-driver.js");
  private static final ObjectMapper JSON = new ObjectMapper();

  /** Returns a process that holds any number of phones. It ends with its standard input. */
  static Process startDriver(URI gateway) throws IOException {
    return new ProcessBuilder(
            TestBrowser.assumeProgram("node").toString(),
            DRIVER_FILE.toString(),
            gateway.toString())
        .redirectErrorStream(true)
        .start();
  }

  @Override
  public Answer enrolKey(String code, boolean replacesStore) throws IOException {
    return callDriver("enrolKey", code, replacesStore);
  }

  @Override
  public Answer loadAmount(long amount, boolean isRetry) throws IOException {
    return callDriver("loadAmount", amount, isRetry);
  }

  @Override
  public Answer unloadAllowances() throws IOException {
    return callDriver("unloadAllowances");
  }

  @Override
  public Answer requestPayment(long amount) throws IOException {
    return callDriver("requestPayment", amount);
  }

  @Override
  public Answer cancelRequest(String request) throws IOException {
    return callDriver("cancelRequest", request);
  }

  @Override
  public Answer payRequest(String request) throws IOException {
    return callDriver("payRequest", request);
  }

  @Override
  public Answer acceptPayment(String reply) throws IOException {
    return callDriver("acceptPayment", reply);
  }

  @Override
  public Answer confirmPayment(String acknowledgement) throws IOException {
    return callDriver("confirmPayment", acknowledgement);
  }

  @Override
  public Answer refundPayment(String paymentId, long amount, boolean isRetry) throws IOException {
    return callDriver("refundPayment", paymentId, amount, isRetry);
  }

  @Override
  public Answer synchronizeWallet() throws IOException {
    return callDriver("synchronizeWallet");
  }

  @Override
  public Answer refundDeviceDeclines() throws IOException {
    return callDriver("refundDeviceDeclines");
  }

  @Override
  public void saveBackup() throws IOException {
    callDriver("saveBackup");
  }

  @Override
  public void restoreBackup() throws IOException {
    callDriver("restoreBackup");
  }

  @Override
  public Holdings readHoldings() throws IOException {
    return JSON.readValue(callDriver("readHoldings").text(), Holdings.class);
  }

  private Answer callDriver(String action, Object... arguments) throws IOException {
    driver.outputWriter().write(JSON.writeValueAsString(List.of(name, action, arguments)) + "\n");
    driver.outputWriter().flush();
    String line = driver.inputReader().readLine();
    if (line == null || !line.startsWith("{")) {
      driver.outputWriter().close();
      throw new AssertionError(
          line + "\n" + driver.inputReader().lines().collect(Collectors.joining("\n")));
    }
    return JSON.readValue(line, Answer.class);
  }
}
