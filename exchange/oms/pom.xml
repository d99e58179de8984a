<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.kestrel</groupId><artifactId>kestrel-parent</artifactId><version>0.8.0</version><relativePath>../../pom.xml</relativePath></parent>
  <artifactId>kestrel-oms</artifactId>
  <description>Order management: accounts, funds and order states</description>
  <dependencies>
    <dependency><groupId>io.kestrel</groupId><artifactId>kestrel-stream</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.kestrel</groupId><artifactId>kestrel-state</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.kestrel</groupId><artifactId>kestrel-matching</artifactId><version>${project.version}</version><scope>test</scope></dependency>
    <dependency><groupId>io.kestrel</groupId><artifactId>kestrel-testkit</artifactId><version>${project.version}</version><scope>test</scope></dependency>
  </dependencies>
</project>
