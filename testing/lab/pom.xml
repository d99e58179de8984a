<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.kestrel</groupId><artifactId>kestrel-parent</artifactId><version>0.8.0</version><relativePath>../../pom.xml</relativePath></parent>
  <artifactId>kestrel-lab</artifactId>
  <description>Tapes, load, drills and benchmarks</description>
  <dependencies>
    <dependency><groupId>io.kestrel</groupId><artifactId>kestrel-operations</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.kestrel</groupId><artifactId>kestrel-options</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.kestrel</groupId><artifactId>kestrel-reference</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.kestrel</groupId><artifactId>kestrel-node</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.kestrel</groupId><artifactId>kestrel-ledger</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.kestrel</groupId><artifactId>kestrel-monitoring</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.kestrel</groupId><artifactId>kestrel-simulator</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>org.hdrhistogram</groupId><artifactId>HdrHistogram</artifactId></dependency>
    <dependency><groupId>de.siegmar</groupId><artifactId>fastcsv</artifactId><version>4.1.0</version></dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-shade-plugin</artifactId>
        <executions>
          <execution>
            <goals><goal>shade</goal></goals>
            <configuration>
              <outputFile>${project.build.directory}/lab.jar</outputFile>
              <!-- It follows the server's jar on the class path, so it holds only what that lacks. -->
              <artifactSet>
                <includes>
                  <include>io.kestrel:kestrel-simulator</include>
                  <include>io.kestrel:kestrel-reference</include>
                  <include>de.siegmar:fastcsv</include>
                </includes>
              </artifactSet>
              <filters>
                <filter><artifact>*:*</artifact><excludes><exclude>**/module-info.class</exclude></excludes></filter>
              </filters>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
