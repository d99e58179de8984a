<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.kestrel</groupId><artifactId>kestrel-parent</artifactId><version>0.5.0</version><relativePath>../../pom.xml</relativePath></parent>
  <artifactId>kestrel-lab</artifactId>
  <description>Tapes, load, verification and benchmarks</description>
  <dependencies>
    <dependency><groupId>io.kestrel</groupId><artifactId>kestrel-operations</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.kestrel</groupId><artifactId>kestrel-node</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.kestrel</groupId><artifactId>kestrel-ledger</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.kestrel</groupId><artifactId>kestrel-simulator</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>org.hdrhistogram</groupId><artifactId>HdrHistogram</artifactId></dependency>
    <dependency><groupId>de.siegmar</groupId><artifactId>fastcsv</artifactId><version>4.1.0</version></dependency>
  </dependencies>
</project>
