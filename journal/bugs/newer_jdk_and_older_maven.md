# Faults with JDK 25 and Maven 3.8

- Each node printed four lines that are not JSON, because SOFAJRaft's Disruptor uses `sun.misc.Unsafe`. Java 17 refuses the option that allows it, so `common.options` sets
  the equivalent property. `regressions/node_prints_plain_text_on_newer_jdk.py` checks it. The JVM's one line about `jdk.incubator.vector` has no switch on any version, and stays.
- The example's POM relied on Maven's default compiler plugin, which in 3.8 ignores `maven.compiler.release`. It now names a version, and `tools/check-release` also compiles it with the installed `mvn`.
