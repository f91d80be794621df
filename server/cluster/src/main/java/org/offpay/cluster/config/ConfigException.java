package org.offpay.cluster.config;

/**
 * A configuration file or document is unreadable or invalid. The message names it and the cause.
 */
public final class ConfigException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public ConfigException(String message) {
    super(message);
  }

  public ConfigException(String message, Throwable cause) {
    super(message, cause);
  }
}
