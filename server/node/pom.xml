<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.kestrel</groupId><artifactId>kestrel-parent</artifactId><version>0.8.0</version><relativePath>../../pom.xml</relativePath></parent>
  <artifactId>kestrel-node</artifactId>
  <description>Assembles one replica of a group</description>
  <dependencies>
    <dependency><groupId>io.kestrel</groupId><artifactId>kestrel-config</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.kestrel</groupId><artifactId>kestrel-matching</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.kestrel</groupId><artifactId>kestrel-oms</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.kestrel</groupId><artifactId>kestrel-bus</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.kestrel</groupId><artifactId>kestrel-client</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>net.java.dev.jna</groupId><artifactId>jna</artifactId><version>5.17.0</version><scope>runtime</scope></dependency>
  </dependencies>
</project>
