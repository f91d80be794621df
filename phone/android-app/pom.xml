<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.offpay</groupId>
    <artifactId>offpay-parent</artifactId>
    <version>0.8.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>offpay-android-app</artifactId>
  <description>The Android app: screens and platform adapters on the SDK</description>

  <properties>
    <skipTests>false</skipTests>
    <android.version>15-robolectric-14663667-2</android.version>
    <android.tools>${project.build.directory}/tools</android.tools>
    <android.jar>${android.tools}/android-all-${android.version}.jar</android.jar>
    <android.host>linux</android.host>
    <!-- Empty: a test key that the first build creates in ~/.android. -->
    <android.keystore></android.keystore>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.offpay</groupId>
      <artifactId>offpay-sdk</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <!-- The tests run a cluster from this module's distribution. -->
      <groupId>org.offpay</groupId>
      <artifactId>offpay-cli</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.robolectric</groupId>
      <artifactId>robolectric</artifactId>
      <version>4.18.1</version>
      <scope>test</scope>
      <exclusions>
        <exclusion>
          <groupId>androidx.test</groupId>
          <artifactId>*</artifactId>
        </exclusion>
        <exclusion>
          <groupId>androidx.test.espresso</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <!-- Robolectric needs JUnit 4. -->
      <groupId>org.junit.vintage</groupId>
      <artifactId>junit-vintage-engine</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <!-- Last, because it contains outdated copies of other libraries. -->
      <groupId>org.robolectric</groupId>
      <artifactId>android-all</artifactId>
      <version>${android.version}</version>
      <scope>provided</scope>
    </dependency>
  </dependencies>

  <!-- Google publishes the tools. Central comes first, so that Google's is asked for nothing else. -->
  <repositories>
    <repository>
      <id>central</id>
      <url>https://repo.maven.apache.org/maven2</url>
    </repository>
    <repository>
      <id>google</id>
      <url>https://maven.google.com</url>
    </repository>
  </repositories>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <id>copy-tools</id>
            <phase>initialize</phase>
            <goals>
              <goal>copy</goal>
            </goals>
            <configuration>
              <outputDirectory>${android.tools}</outputDirectory>
              <artifactItems>
                <artifactItem><groupId>org.robolectric</groupId><artifactId>android-all</artifactId></artifactItem>
                <artifactItem><groupId>org.robolectric</groupId><artifactId>android-all-instrumented</artifactId><version>${android.version}-i7</version></artifactItem>
                <artifactItem><groupId>org.robolectric</groupId><artifactId>android-all-instrumented</artifactId><version>8.0.0_r4-robolectric-r1-i7</version></artifactItem>
                <artifactItem><groupId>com.android.tools</groupId><artifactId>r8</artifactId><version>8.7.18</version><destFileName>builder/r8.jar</destFileName></artifactItem>
                <artifactItem><groupId>com.android.tools.build</groupId><artifactId>apksig</artifactId><version>8.7.3</version><destFileName>builder/apksig.jar</destFileName></artifactItem>
                <artifactItem><groupId>org.smali</groupId><artifactId>dexlib2</artifactId><version>2.5.2</version><destFileName>builder/dexlib2.jar</destFileName></artifactItem>
                <artifactItem><groupId>com.google.guava</groupId><artifactId>guava</artifactId><version>27.1-android</version><destFileName>builder/guava.jar</destFileName></artifactItem>
                <artifactItem><groupId>org.codehaus.mojo</groupId><artifactId>animal-sniffer</artifactId><version>1.28</version><destFileName>builder/animal-sniffer.jar</destFileName></artifactItem>
                <artifactItem><groupId>net.sf.androidscents.signature</groupId><artifactId>android-api-level-26</artifactId><version>8.0.0_r2</version><type>signature</type><destFileName>min-api.signature</destFileName></artifactItem>
                <artifactItem><groupId>com.squareup.okhttp3</groupId><artifactId>okhttp-android</artifactId><version>5.5.1</version><type>aar</type><destFileName>okhttp.aar</destFileName></artifactItem>
                <artifactItem><groupId>androidx.test</groupId><artifactId>monitor</artifactId><version>1.8.0</version><type>aar</type><destFileName>monitor.aar</destFileName></artifactItem>
                <artifactItem><groupId>androidx.test.espresso</groupId><artifactId>espresso-idling-resource</artifactId><version>3.7.0</version><type>aar</type><destFileName>idling.aar</destFileName></artifactItem>
              </artifactItems>
            </configuration>
          </execution>
          <execution>
            <id>unpack-tools</id>
            <phase>initialize</phase>
            <goals>
              <goal>unpack</goal>
            </goals>
            <configuration>
              <artifactItems>
                <artifactItem><groupId>com.android.tools.build</groupId><artifactId>aapt2</artifactId><version>8.7.3-12006047</version><classifier>${android.host}</classifier><outputDirectory>${android.tools}/aapt2</outputDirectory></artifactItem>
              </artifactItems>
            </configuration>
          </execution>
          <execution>
            <id>list-libraries</id>
            <phase>prepare-package</phase>
            <goals>
              <goal>build-classpath</goal>
            </goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <excludeArtifactIds>okhttp,okhttp-jvm</excludeArtifactIds>
              <!-- Its BOM gives the runtime scope to what the test cluster brings. -->
              <excludeGroupIds>io.netty</excludeGroupIds>
              <outputFile>${project.build.directory}/libraries.txt</outputFile>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-antrun-plugin</artifactId>
        <version>3.1.0</version>
        <executions>
          <execution>
            <id>unpack-aars</id>
            <phase>initialize</phase>
            <goals>
              <goal>run</goal>
            </goals>
            <configuration>
              <target>
                <unzip src="${android.tools}/okhttp.aar" dest="${android.tools}/okhttp"/>
                <unzip src="${android.tools}/monitor.aar" dest="${android.tools}/monitor"/>
                <unzip src="${android.tools}/idling.aar" dest="${android.tools}/idling"/>
              </target>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <groupId>org.codehaus.mojo</groupId>
        <artifactId>exec-maven-plugin</artifactId>
        <version>3.5.0</version>
        <executions>
          <execution>
            <id>compile-resources</id>
            <phase>generate-sources</phase>
            <goals>
              <goal>exec</goal>
            </goals>
            <configuration>
              <executable>${android.tools}/aapt2/aapt2</executable>
              <commandlineArgs>compile --dir src/main/res -o target/compiled-resources.zip</commandlineArgs>
            </configuration>
          </execution>
          <execution>
            <id>link-resources</id>
            <phase>generate-sources</phase>
            <goals>
              <goal>exec</goal>
            </goals>
            <configuration>
              <executable>${android.tools}/aapt2/aapt2</executable>
              <commandlineArgs>link -I "${android.jar}" --manifest src/main/AndroidManifest.xml --version-name ${project.version} --java target/generated-sources/aapt2 --proguard target/aapt2.pro -o target/resources.apk target/compiled-resources.zip</commandlineArgs>
              <sourceRoot>${project.build.directory}/generated-sources/aapt2</sourceRoot>
            </configuration>
          </execution>
          <execution>
            <id>build-apk</id>
            <phase>package</phase>
            <goals>
              <goal>exec</goal>
            </goals>
            <configuration>
              <executable>${java.home}/bin/java</executable>
              <commandlineArgs>-Xmx2g -XX:+UseParallelGC -XX:TieredStopAtLevel=1 -cp "${android.tools}/builder/*" "-Dkeystore=${android.keystore}" src/build/ApkBuilder.java "${android.jar}"</commandlineArgs>
            </configuration>
          </execution>
          <execution>
            <id>check-api-level</id>
            <phase>package</phase>
            <goals>
              <goal>exec</goal>
            </goals>
            <configuration>
              <executable>${java.home}/bin/java</executable>
              <commandlineArgs>-cp "${android.tools}/builder/*" src/build/ApiLevelCheck.java target/offpay.apk "${android.tools}/min-api.signature" src/build/guarded-references.txt</commandlineArgs>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <groupId>com.diffplug.spotless</groupId>
        <artifactId>spotless-maven-plugin</artifactId>
        <configuration>
          <java>
            <includes>
              <include>src/**/*.java</include>
            </includes>
          </java>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- Unlike Android, the verifier refuses OkHttp for catching an exception of a later version. -->
          <argLine>-Xmx2g -XX:+UnlockDiagnosticVMOptions -XX:-BytecodeVerificationRemote -XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=256m --add-opens=java.base/java.io=ALL-UNNAMED --add-opens=java.base/java.lang=ALL-UNNAMED --add-opens=java.base/jdk.internal.access=ALL-UNNAMED</argLine>
          <!-- Maven puts no AAR on the class path. The tests use the APK's variant of OkHttp. -->
          <classpathDependencyExcludes>com.squareup.okhttp3:okhttp-jvm</classpathDependencyExcludes>
          <additionalClasspathElements>
            <element>${android.tools}/okhttp/classes.jar</element>
            <element>${android.tools}/monitor/classes.jar</element>
            <element>${android.tools}/idling/classes.jar</element>
          </additionalClasspathElements>
          <environmentVariables>
            <OFFPAY_GATEWAY_JAVA_OPTS>-XX:TieredStopAtLevel=1</OFFPAY_GATEWAY_JAVA_OPTS>
          </environmentVariables>
          <systemPropertyVariables>
            <offpay.home>${project.basedir}/../../ops/cli/target/offpay</offpay.home>
            <robolectric.offline>true</robolectric.offline>
            <robolectric.dependency.dir>${android.tools}</robolectric.dependency.dir>
          </systemPropertyVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <profile>
      <id>macos</id>
      <activation>
        <os>
          <family>mac</family>
        </os>
      </activation>
      <properties>
        <android.host>osx</android.host>
      </properties>
    </profile>
  </profiles>
</project>
