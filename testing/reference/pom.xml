<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.kestrel</groupId><artifactId>kestrel-parent</artifactId><version>0.8.0</version><relativePath>../../pom.xml</relativePath></parent>
  <artifactId>kestrel-reference</artifactId>
  <description>The matching rules in plain Java, which checks compare the books with</description>
  <dependencies>
    <dependency><groupId>io.kestrel</groupId><artifactId>kestrel-protocol</artifactId><version>${project.version}</version></dependency>
  </dependencies>
</project>
