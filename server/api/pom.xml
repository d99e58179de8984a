<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.kestrel</groupId><artifactId>kestrel-parent</artifactId><version>0.8.0</version><relativePath>../../pom.xml</relativePath></parent>
  <artifactId>kestrel-api</artifactId>
  <description>The HTTP API: markets, accounts' history and the back office</description>
  <dependencies>
    <dependency><groupId>io.kestrel</groupId><artifactId>kestrel-monitoring</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.kestrel</groupId><artifactId>kestrel-websocket</artifactId><version>${project.version}</version></dependency>
  </dependencies>
</project>
