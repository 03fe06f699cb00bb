package io.lodestar.flink.catalog;

import io.lodestar.flink.table.ConnectorOptions;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.table.catalog.Catalog;
import org.apache.flink.table.factories.CatalogFactory;
import org.apache.flink.table.factories.FactoryUtil;

/** Creates the catalog of {@code CREATE CATALOG name WITH ('type' = 'lodestar', ...)}. */
public final class LodestarCatalogFactory implements CatalogFactory {
  @Override
  public String factoryIdentifier() {
    return ConnectorOptions.IDENTIFIER;
  }

  @Override
  public Set<ConfigOption<?>> requiredOptions() {
    return Set.of(ConnectorOptions.SERVERS);
  }

  @Override
  public Set<ConfigOption<?>> optionalOptions() {
    return Set.of(ConnectorOptions.CREDENTIALS, ConnectorOptions.REQUEST_TIMEOUT);
  }

  @Override
  public Catalog createCatalog(Context context) {
    FactoryUtil.CatalogFactoryHelper helper = FactoryUtil.createCatalogFactoryHelper(this, context);
    helper.validate();
    Map<String, String> connectorOptions = new HashMap<>(context.getOptions());
    connectorOptions
        .keySet()
        .retainAll(
            Set.of(
                ConnectorOptions.SERVERS.key(),
                ConnectorOptions.CREDENTIALS.key(),
                ConnectorOptions.REQUEST_TIMEOUT.key()));
    connectorOptions.put(FactoryUtil.CONNECTOR.key(), ConnectorOptions.IDENTIFIER);
    return new LodestarCatalog(
        context.getName(),
        ConnectorOptions.getClusterAddress(helper.getOptions()),
        connectorOptions);
  }
}
