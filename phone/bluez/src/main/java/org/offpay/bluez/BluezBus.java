package org.offpay.bluez;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.freedesktop.dbus.connections.impl.DBusConnection;
import org.freedesktop.dbus.connections.impl.DBusConnectionBuilder;
import org.freedesktop.dbus.exceptions.DBusException;
import org.freedesktop.dbus.exceptions.DBusExecutionException;
import org.freedesktop.dbus.interfaces.CallbackHandler;
import org.freedesktop.dbus.interfaces.DBus;
import org.freedesktop.dbus.interfaces.DBusInterface;
import org.freedesktop.dbus.interfaces.ObjectManager;
import org.freedesktop.dbus.interfaces.Properties;
import org.freedesktop.dbus.messages.DBusSignal;
import org.freedesktop.dbus.types.Variant;
import org.jspecify.annotations.Nullable;

/** A connection to BlueZ on the system bus, and the one thread that uses it. */
final class BluezBus implements AutoCloseable {
  private static final long CLOSE_TIMEOUT_SECONDS = 10;

  private final DBusConnection connection;
  private final String bluezOwner;
  private final Consumer<IOException> failureHandler;
  private final ExecutorService worker =
      Executors.newSingleThreadExecutor(task -> new Thread(task, "offpay-bluez"));

  interface Step {
    void run() throws DBusException;
  }

  interface SignalHandler<T> {
    void handleSignal(T signal) throws DBusException;
  }

  private BluezBus(DBusConnection connection, Consumer<IOException> failureHandler)
      throws DBusException {
    this.connection = connection;
    this.failureHandler = failureHandler;
    bluezOwner =
        connection
            .getRemoteObject("org.freedesktop.DBus", "/org/freedesktop/DBus", DBus.class)
            .GetNameOwner(BluezApi.BUS_NAME);
    connection.addSigHandler(
        DBus.NameOwnerChanged.class,
        change -> {
          if (change.name.equals(BluezApi.BUS_NAME)) {
            failureHandler.accept(new IOException("bluetoothd has stopped"));
          }
        });
  }

  static BluezBus connect(Consumer<IOException> failureHandler) throws IOException {
    DBusConnection connection = null;
    try {
      // With several threads for method calls, the frames of a link could be reordered.
      connection =
          DBusConnectionBuilder.forSystemBus()
              .withShared(false)
              .receivingThreadConfig()
              .withMethodCallThreadCount(1)
              .connectionConfig()
              .transportConfig()
              .withTimeout(0)
              .back()
              .build();
      return new BluezBus(connection, failureHandler);
    } catch (DBusException | RuntimeException e) {
      if (connection != null) {
        connection.close();
      }
      throw new IOException("Bluetooth needs BlueZ's bluetoothd on the D-Bus system bus", e);
    }
  }

  DBusConnection getConnection() {
    return connection;
  }

  /** Runs {@code step} on the thread. Its failure is that of the whole adapter. */
  void submitStep(Step step) {
    submitStep(step, e -> failureHandler.accept(new IOException("BlueZ refused a call", e)));
  }

  void submitStep(Step step, Consumer<Exception> stepFailureHandler) {
    try {
      worker.execute(
          () -> {
            try {
              step.run();
            } catch (DBusException | RuntimeException e) {
              stepFailureHandler.accept(e);
            }
          });
    } catch (RejectedExecutionException closed) {
      // BlueZ releases everything that a closed connection has registered.
    }
  }

  /** Handles, on the thread, the signals of {@code type} that bluetoothd itself sends. */
  <T extends DBusSignal> void subscribe(Class<T> type, SignalHandler<T> handler)
      throws DBusException {
    connection.addSigHandler(
        type, bluezOwner, signal -> submitStep(() -> handler.handleSignal(signal)));
  }

  /** Calls a method that waits for a peer. {@code callback} gets its error, or null. */
  void callAsync(DBusInterface target, String method, Consumer<@Nullable Exception> callback) {
    connection.callWithCallback(
        target,
        method,
        new CallbackHandler<Object>() {
          @Override
          public void handle(Object ignoredResult) {
            submitStep(() -> callback.accept(null));
          }

          @Override
          public void handleError(DBusExecutionException error) {
            submitStep(() -> callback.accept(error));
          }
        });
  }

  <T extends DBusInterface> T getObject(String path, Class<T> type) throws DBusException {
    return connection.getRemoteObject(BluezApi.BUS_NAME, path, type);
  }

  /** Returns no properties if BlueZ has removed the object, as it does with devices at any time. */
  Map<String, Variant<?>> readProperties(String path, String interfaceName) throws DBusException {
    try {
      return getObject(path, Properties.class).GetAll(interfaceName);
    } catch (DBusExecutionException removed) {
      return Map.of();
    }
  }

  /** Returns the least path under {@code prefix} whose {@code interfaceName} passes the filter. */
  Optional<String> findPath(
      String prefix, String interfaceName, Predicate<Map<String, Variant<?>>> filter)
      throws DBusException {
    return getObject("/", ObjectManager.class).GetManagedObjects().entrySet().stream()
        .filter(entry -> entry.getKey().getPath().startsWith(prefix))
        .filter(
            entry ->
                Optional.ofNullable(entry.getValue().get(interfaceName)).filter(filter).isPresent())
        .map(entry -> entry.getKey().getPath())
        .min(String::compareTo);
  }

  static @Nullable Object getValue(Map<String, Variant<?>> properties, String name) {
    Variant<?> variant = properties.get(name);
    return variant == null ? null : variant.getValue();
  }

  static boolean hasValue(Map<String, Variant<?>> properties, String name, Object expected) {
    return expected.equals(getValue(properties, name));
  }

  /** Finishes the submitted steps, and waits until BlueZ has received their calls. */
  @Override
  public void close() throws IOException {
    submitStep(() -> readProperties("/org/bluez", BluezApi.ADAPTER), ignoredFailure -> {});
    worker.shutdown();
    try {
      worker.awaitTermination(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    connection.close();
  }
}
