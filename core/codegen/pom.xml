<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.kestrel</groupId><artifactId>kestrel-parent</artifactId><version>0.8.0</version><relativePath>../../pom.xml</relativePath></parent>
  <artifactId>kestrel-codegen</artifactId>
  <description>Runs inside the compiler: generates messages' codecs, and refuses code that forgets a case or a field</description>
  <properties><javapoet.version>0.23.0</javapoet.version></properties>
  <dependencies>
    <dependency><groupId>com.palantir.javapoet</groupId><artifactId>javapoet</artifactId><version>${javapoet.version}</version></dependency>
  </dependencies>
  <build>
    <pluginManagement>
      <plugins>
        <plugin>
          <artifactId>maven-compiler-plugin</artifactId>
          <configuration>
            <!-- With no path at all, the compiler would look for this module's own services among its unbuilt classes. -->
            <annotationProcessorPaths combine.self="override">
              <path><groupId>com.palantir.javapoet</groupId><artifactId>javapoet</artifactId><version>${javapoet.version}</version></path>
            </annotationProcessorPaths>
          </configuration>
        </plugin>
      </plugins>
    </pluginManagement>
  </build>
</project>
