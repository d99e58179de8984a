<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.kestrel</groupId><artifactId>kestrel-parent</artifactId><version>0.8.0</version><relativePath>../../pom.xml</relativePath></parent>
  <artifactId>kestrel-state</artifactId>
  <description>Flat memory for state machines, with snapshots that do not pause them</description>
  <dependencies>
    <dependency><groupId>io.kestrel</groupId><artifactId>kestrel-replication</artifactId><version>${project.version}</version></dependency>
  </dependencies>
</project>
