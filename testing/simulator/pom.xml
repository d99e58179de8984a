<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.kestrel</groupId><artifactId>kestrel-parent</artifactId><version>0.8.0</version><relativePath>../../pom.xml</relativePath></parent>
  <artifactId>kestrel-simulator</artifactId>
  <description>The whole exchange on a seeded network, disk and clock</description>
  <dependencies>
    <dependency><groupId>io.kestrel</groupId><artifactId>kestrel-node</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.kestrel</groupId><artifactId>kestrel-gateway</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.kestrel</groupId><artifactId>kestrel-reference</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.kestrel</groupId><artifactId>kestrel-testkit</artifactId><version>${project.version}</version><scope>test</scope></dependency>
  </dependencies>
</project>
