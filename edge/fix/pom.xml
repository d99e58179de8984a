<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.kestrel</groupId><artifactId>kestrel-parent</artifactId><version>0.8.0</version><relativePath>../../pom.xml</relativePath></parent>
  <artifactId>kestrel-fix</artifactId>
  <description>Order entry in FIX 4.4</description>
  <dependencies>
    <dependency><groupId>io.kestrel</groupId><artifactId>kestrel-gateway</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>org.quickfixj</groupId><artifactId>quickfixj-core</artifactId><version>2.3.1</version></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-api</artifactId><version>2.0.20</version></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-simple</artifactId><version>2.0.20</version><scope>runtime</scope></dependency>
    <dependency><groupId>io.kestrel</groupId><artifactId>kestrel-testkit</artifactId><version>${project.version}</version><scope>test</scope></dependency>
    <dependency><groupId>com.paritytrading.philadelphia</groupId><artifactId>philadelphia-core</artifactId><version>2.0.0</version><scope>test</scope></dependency>
  </dependencies>
</project>
