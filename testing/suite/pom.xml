<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.kestrel</groupId><artifactId>kestrel-parent</artifactId><version>0.8.0</version><relativePath>../../pom.xml</relativePath></parent>
  <artifactId>kestrel-suite</artifactId>
  <description>Runs the tests of all modules side by side, for ./kestrel test</description>
  <dependencies>
    <dependency><groupId>org.junit.platform</groupId><artifactId>junit-platform-launcher</artifactId></dependency>
    <dependency><groupId>org.junit.jupiter</groupId><artifactId>junit-jupiter</artifactId><scope>compile</scope></dependency>
    <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId></dependency>
  </dependencies>
  <build>
    <pluginManagement>
      <plugins>
        <!-- This module does not wait for core/codegen. -->
        <plugin><artifactId>maven-compiler-plugin</artifactId><configuration><annotationProcessorPaths combine.self="override"/></configuration></plugin>
      </plugins>
    </pluginManagement>
  </build>
</project>
