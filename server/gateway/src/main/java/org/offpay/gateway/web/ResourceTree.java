package org.offpay.gateway.web;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.JarURLConnection;
import java.net.URI;
import java.net.URL;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Reads a directory of the class path, whether or not it is in a JAR. */
public final class ResourceTree {
  private ResourceTree() {}

  /** Returns the content of every file below the resource {@code directory}, by relative path. */
  public static SortedMap<String, byte[]> readFiles(String directory) throws IOException {
    URL url = ResourceTree.class.getResource(directory);
    if (url == null) {
      throw new FileNotFoundException(directory + " is not on the class path");
    }
    if (url.openConnection() instanceof JarURLConnection connection) {
      try (FileSystem jar = FileSystems.newFileSystem(toPath(connection.getJarFileURL()))) {
        return readDirectory(jar.getPath(directory));
      }
    }
    return readDirectory(toPath(url));
  }

  private static SortedMap<String, byte[]> readDirectory(Path root) throws IOException {
    SortedMap<String, byte[]> contents = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        contents.put(root.relativize(file).toString(), Files.readAllBytes(file));
      }
    }
    return contents;
  }

  private static Path toPath(URL url) {
    return Path.of(URI.create(url.toString()));
  }
}
