package org.offpay.localcluster.network;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadFactory;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.offpay.client.ClientTls;
import org.offpay.cluster.config.Address;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Forwards plain connections on a loopback port to a TLS listener. A browser does not trust a local
 * cluster's certificate authority, but treats {@code http://localhost} as a secure origin.
 */
public final class TlsTunnel implements Closeable {
  private static final Logger logger = LoggerFactory.getLogger(TlsTunnel.class);
  private static final ThreadFactory THREADS = new DefaultThreadFactory("tls-tunnel", true);
  private static final int MAX_CONNECTION_COUNT = 128;

  private final ServerSocket listener;
  private final Address target;
  private final ClientTls tls;
  private final Set<Socket> clients = ConcurrentHashMap.newKeySet();

  private TlsTunnel(ServerSocket listener, Address target, ClientTls tls) {
    this.listener = listener;
    this.target = target;
    this.tls = tls;
  }

  /** Listens on {@code port}, or on a free port if it is 0. */
  public static TlsTunnel start(int port, Address target, ClientTls tls) throws IOException {
    ServerSocket listener =
        new ServerSocket(port, MAX_CONNECTION_COUNT, InetAddress.getLoopbackAddress());
    TlsTunnel tunnel = new TlsTunnel(listener, target, tls);
    THREADS.newThread(tunnel::acceptConnections).start();
    return tunnel;
  }

  public URI getOrigin() {
    return URI.create("http://localhost:" + listener.getLocalPort());
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket client : clients) {
      client.close();
    }
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = listener.accept();
        clients.add(client);
        THREADS.newThread(() -> forwardConnection(client)).start();
      }
    } catch (IOException e) {
      logger.debug("The tunnel to {} stopped", target, e);
    }
  }

  private void forwardConnection(Socket client) {
    try (client) {
      if (listener.isClosed() || clients.size() > MAX_CONNECTION_COUNT) {
        return;
      }
      SSLSocket server =
          (SSLSocket) tls.context().getSocketFactory().createSocket(target.host(), target.port());
      SSLParameters parameters = server.getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      server.setSSLParameters(parameters);
      THREADS.newThread(() -> copyBytes(server, client)).start();
      copyBytes(client, server);
    } catch (IOException e) {
      logger.debug("Cannot connect to {}", target, e);
    } finally {
      clients.remove(client);
    }
  }

  private void copyBytes(Socket source, Socket destination) {
    try (source;
        destination) {
      destination.setTcpNoDelay(true);
      source.getInputStream().transferTo(destination.getOutputStream());
    } catch (IOException e) {
      logger.debug("A connection to {} ended", target, e);
    }
  }
}
